"""Entry point: `python -m nearcube.cluster.member SETTINGS.json`."""

import prometheus_client

from nearcube.cluster.member.api import MemberApi
from nearcube.cluster.member.context import MemberContext
from nearcube.cluster.member.settings import MemberSettings
from nearcube.cluster.member.supervisor import MemberSupervisor
from nearcube.service.server import run_daemon, start_server


async def run_member(settings: MemberSettings) -> None:
    """Serve the member's API and supervise its etcd."""
    member = MemberContext(settings)
    gauge = prometheus_client.Gauge("nearcube_catalog_member_serving", "1 if the member reaches a quorum.")
    gauge.set_function(lambda: member.state == "serving")
    runner = await start_server(MemberApi(member).create_application(), settings)
    try:
        await MemberSupervisor(member).run()
    finally:
        await runner.cleanup()
        await member.close()


if __name__ == "__main__":
    run_daemon(MemberSettings, run_member)
