"""A download whose object is rebuilt between two transfers."""

from types import SimpleNamespace

from nearcube.client.artifacts import ArtifactLocator
from nearcube.client.download import download_job
from nearcube.client.progress import ProgressLine
from nearcube.errors import UnavailableError
from nearcube.spec.results import CellResult, Manifest, ObjectLocation
from nearcube.storage.remote import FilePart, StreamedObject

FILE_NAME = "prediction.json"


def test_bytes_of_a_broken_transfer_do_not_remain_in_a_shorter_attempt(tmp_path):
    def generate_broken_parts():
        yield FilePart(FILE_NAME, 0, b'{"attempt": "first')
        raise UnavailableError("the node is lost")

    attempts = [generate_broken_parts(), [FilePart(FILE_NAME, 0, b"{}")]]
    header = SimpleNamespace(kind="prediction")
    marker = SimpleNamespace(header=header, files=[FILE_NAME], get_file_size=lambda name: 2)
    location = ObjectLocation("id", "", "", 0, ("node",))
    manifest = Manifest("job", "", [CellResult("cell", "done", None, None, "", "id", None)], {"id": location})
    remote = SimpleNamespace(
        stream_objects=lambda _: [StreamedObject(location, marker, b"", attempts.pop(0))]
    )

    download_job(ArtifactLocator(lambda: manifest, remote), tmp_path, True, ProgressLine(False))
    assert (tmp_path / "cell" / FILE_NAME).read_bytes() == b"{}"
