import asyncio
import random

from client.stub_cell import in_loop

from draftcell.net.wheel import Wheel


@in_loop
async def test_timers_run_once_and_never_early_whatever_the_others_do():
    wheel, rng, early_s, errors, done = Wheel(0.0003), random.Random(1), [], [], asyncio.Event()
    asyncio.get_running_loop().set_exception_handler(lambda loop, context: errors.append(context["exception"]))
    now = wheel.time()

    def at(when, again):
        def fire():
            early_s.append(when - wheel.time())
            if again:
                at(when, again=False)

        return wheel.call_at(when, fire)

    for _ in range(300):
        when = now + rng.uniform(-0.01, 0.05)
        wheel.call_at(when, lambda: 1 / 0)
        at(when, again=True)
        at(when, again=True).cancel()
    wheel.call_at(now + 0.06, lambda: wheel.call_at(wheel.time() + 0.01, done.set))
    await asyncio.wait_for(done.wait(), 5)
    wheel.close()
    assert (len(early_s), len(errors)) == (600, 300)
    assert max(early_s) <= 0
