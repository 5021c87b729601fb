"""Running an export unit."""

from collections.abc import Mapping

from nearcube.spec.encoding import digest_bytes, encode_canonical
from nearcube.spec.units import ExportUnit
from nearcube.storage.marker import ObjectHeader
from nearcube.storage.store import create_attempt
from nearcube.worker.artifacts import Production, produce_artifacts
from nearcube.worker.tasks import ExportTask


async def save_export(production: Production, unit: ExportUnit, fence: Mapping[str, int]) -> None:
    """Write the export of `unit`, and commit it while the keys in `fence` keep their revisions."""
    context = production.objects.context
    stamp = encode_canonical(unit.stamp)
    header = ObjectHeader(
        digest_bytes(stamp), create_attempt(), "export", stamp, unit.stamp.request, unit.job_id
    )
    with context.store.create_staging_paths(2) as [output_path, scratch_directory]:
        async with produce_artifacts(production, unit, fence) as producer:
            if not await producer.adopt_object(header.id):
                token = context.settings.cluster_token
                await producer.write_object(
                    ExportTask(header, output_path, scratch_directory, unit, token, context.ca_file)
                )
