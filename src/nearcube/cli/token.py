"""`nearcube token`: administration of access tokens."""

from typing import Annotated

import typer

from nearcube.cli.output import JsonOption, format_table, print_result
from nearcube.client.api import Client

app = typer.Typer(help="Create, list and revoke access tokens.", no_args_is_help=True)


@app.command("create")
def create_token(
    user: str,
    admin: Annotated[bool, typer.Option("--admin", help="Grant the administrator role.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Print a new token for USER. Its holder can run code on the nodes."""
    reply = Client().create_token(user, "admin" if admin else "user")
    print_result(reply, as_json, reply["token"])


@app.command("list")
def list_tokens(as_json: JsonOption = False) -> None:
    """List the user and role of each token."""
    tokens = Client().list_tokens()
    print_result(
        tokens, as_json, format_table(["USER", "ROLE"], ((item["user"], item["role"]) for item in tokens))
    )


@app.command("revoke")
def revoke_tokens(user: str, as_json: JsonOption = False) -> None:
    """Revoke every token of USER."""
    Client().revoke_tokens(user)
    print_result({"user": user, "revoked": True}, as_json, f"Revoked the tokens of {user}.")
