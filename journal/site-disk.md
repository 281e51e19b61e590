# A disk on site

An ack needs two servers, so a cut backhaul darkened a station although its phones and its verifier were both there. A station may now add a second machine with a disk and no model. `replication/site.py` states the rules.
