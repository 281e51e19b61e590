"""A gateway's phones share one event loop, whose turns are long while hundreds of them shake hands."""

from client.scripted import World
from client.test_links import REQUEST, A


def unreached_dial():
    world = World([A])
    world.ask(REQUEST)
    world.links[A].reached = False
    return world, world.links[A]


def run_turns(world, count):
    """Each takes 0.15 s, and then runs the timers that have become due."""
    for _ in range(count):
        world.clock.now += 0.15
        world.wait(0)


def test_a_dial_is_not_given_up_before_the_loop_has_had_the_turns_to_see_it_connect():
    world, link = unreached_dial()
    run_turns(world, 10)
    link.reached = True
    run_turns(world, 10)
    assert link.open


def test_a_busy_loop_still_gives_up_a_dial_that_is_not_accepted():
    world, link = unreached_dial()
    run_turns(world, 16)
    assert not link.open
