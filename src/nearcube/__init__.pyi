from nearcube.client.api import Client as Client
from nearcube.client.job import Job as Job
from nearcube.errors import NearcubeError as NearcubeError
from nearcube.spec.request import Request as Request
