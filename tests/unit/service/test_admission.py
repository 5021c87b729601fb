import asyncio

from nearcube.service.admission import FairSemaphore


async def record_grants(semaphore, requests, cancelled_index=None):
    order = []

    async def run_request(user, job_id, amount=1):
        async with semaphore.acquire(user, job_id, amount):
            assert semaphore.used <= semaphore.capacity
            order.append(job_id)
            await asyncio.sleep(0)

    tasks = [asyncio.create_task(run_request(*request)) for request in requests]
    await asyncio.sleep(0)
    if cancelled_index is not None:
        tasks[cancelled_index].cancel()
    await asyncio.wait(tasks)
    assert (semaphore.used, semaphore.waiting_count) == (0, 0)
    return "".join(order)


async def test_a_one_cell_job_gets_the_next_free_worker():
    assert await record_grants(FairSemaphore(2), [("ada", "B")] * 6 + [("ada", "s")]) == "BBsBBBB"


async def test_a_user_gains_nothing_from_more_jobs():
    requests = [("ada", "a")] * 2 + [("ada", "b")] * 2 + [("bob", "x")] * 4
    assert await record_grants(FairSemaphore(1), requests) == "axbxaxbx"


async def test_a_request_above_the_capacity_runs_alone_and_is_not_starved():
    requests = [("ada", "s", 4)] * 2 + [("bob", "L", 100)] + [("ada", "s", 4)] * 2
    assert await record_grants(FairSemaphore(10), requests) == "ssLss"


async def test_a_cancelled_request_releases_its_turn():
    requests = [("ada", "a"), ("bob", "b"), ("eve", "c")]
    assert await record_grants(FairSemaphore(1), requests, cancelled_index=1) == "ac"
