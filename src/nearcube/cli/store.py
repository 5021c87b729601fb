"""`nearcube store`: imagery that is kept on the nodes."""

from contextlib import closing
from pathlib import Path
from typing import Annotated

import typer

from nearcube.cli.output import JsonOption, print_result

app = typer.Typer(help="Load local imagery into the cluster.", no_args_is_help=True)


@app.command("import")
def import_path(
    path: Annotated[
        Path,
        typer.Argument(help="A STAC item, ItemCollection or catalog, or a directory of items or rasters."),
    ],
    source: Annotated[str, typer.Option(help="The source that receives the imagery.")],
    as_json: JsonOption = False,
) -> None:
    """Upload local imagery. Its assets take precedence over those of the source's archive."""
    from nearcube.client.connection import Connection
    from nearcube.client.imports import import_imagery
    from nearcube.client.progress import ProgressLine, format_bytes

    with closing(ProgressLine()) as line:
        summary = import_imagery(
            Connection(),
            source,
            path,
            lambda count, total: line.update(count, total, f"{count}/{total} items"),
        )
    text = (
        f"Imported {summary.assets:,} assets ({', '.join(summary.asset_keys)}) of {summary.items:,} items, "
        f"{format_bytes(summary.bytes)}, into {source}."
    )
    if skipped := [f"{count:,} {reason}" for reason, count in summary.skipped.items() if count]:
        text += f" Skipped: {', '.join(skipped)}."
    print_result(summary, as_json, text)


@app.command("remove")
def remove_items(
    item_ids: Annotated[list[str], typer.Argument(help="Ids of imported items.")],
    source: Annotated[str, typer.Option(help="The source into which they were imported.")],
    as_json: JsonOption = False,
) -> None:
    """Leave imported items out of later jobs. `gc` deletes their files once no retained job uses them."""
    from nearcube.client.connection import Connection, quote_segment

    result = Connection().call("POST", f"/v1/sources/{quote_segment(source)}/imports/remove", item_ids)
    absent_text = f" Not imported: {', '.join(result['absent'])}." if result["absent"] else ""
    print_result(result, as_json, f"Removed {result['removed']:,} items from {source}.{absent_text}")
