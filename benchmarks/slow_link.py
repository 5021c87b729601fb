"""Routes a client's connections through delay proxies. Run as a module, it is the command line."""

import json
import os
import socket

PORTS_VARIABLE = "BENCHMARK_PROXY_PORTS"


def redirect_connections():
    """Replace ports by the JSON object in PORTS_VARIABLE, so that nodes are behind the link too."""
    resolve_address = socket.getaddrinfo

    def resolve_proxy_address(host, port, *arguments, **options):
        ports = json.loads(os.environ.get(PORTS_VARIABLE, "{}"))
        return resolve_address(host, ports.get(str(port), port), *arguments, **options)

    socket.getaddrinfo = resolve_proxy_address


if __name__ == "__main__":
    from nearcube.cli.main import main

    redirect_connections()
    main()
