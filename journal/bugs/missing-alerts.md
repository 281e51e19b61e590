# Some broken promises and lasting troubles raised no alert, or too mild a one

State: fixed

Found by: a comparison of the manual's pages, at 8abbf692

## How it showed

The manual says that a broken promise pages, and that other lasting trouble is a ticket. The causes `engine` and `site` had no rule, differing texts were a ticket, and an outage of 5 to 15 s raised nothing.

## What caused it

The causes came after the rules. And a scraper that calls every 15 s cannot see a shorter outage.

## The fix

`texts` and `engine` page, and `site` is a ticket. A server that ends an outage shows its length for a minute, as `outage_seconds`, and 5 s of that pages.

Phones say how long they waited, which would be closer. But then any phone could page the operator, or any tunnel.

## What it cost

The figure is sampled each second, from when the server missed its primary. So it never overstates, and a failover that is late by less than about 3 s may raise nothing.

## The tests

`tests/ops/test_outages.py`, `test_deploy.py` and `test_alerts.py`
