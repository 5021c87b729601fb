"""The quorum probe, when etcd drops requests without answering them."""

import asyncio

from aetcd import rpc

from nearcube.catalog.etcd_endpoint import EtcdEndpoint


async def test_probe_repeats_through_the_log_until_a_request_is_answered(unused_tcp_port):
    requests = []

    async def answer_third_request(request, **_options):
        requests.append(request)
        if len(requests) < 3:
            await asyncio.Future()
        return rpc.TxnResponse(header=rpc.ResponseHeader(raft_term=7), responses=[rpc.ResponseOp()])

    endpoint = EtcdEndpoint(f"127.0.0.1:{unused_tcp_port}", tls=None)
    endpoint.kv.Txn = answer_third_request
    header, is_serving = await asyncio.wait_for(endpoint.probe_quorum(timeout=60), timeout=30)
    await endpoint.close()
    assert (header.raft_term, is_serving) == (7, True)
    assert [bool(request.failure) for request in requests[:3]] == [False, True, True]
