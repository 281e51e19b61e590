"""The limits that every server holds phones to."""

MAX_ADMITTED = 1000  # phones that hold a share of a cell's uplink
MAX_SEATS = 1200  # with sessions that resumed in a full cell, and get tokens while they wait for a share
WHOLE_UPLINK = 1_000_000  # shares are counted in millionths, so that they add up exactly
FLOOR_SHARE = WHOLE_UPLINK // MAX_ADMITTED

MAX_PROMPT_BYTES = 131_072  # with the prefix
MAX_BLOCKS = 255  # of a prefix
MAX_QUOTES = 8  # of earlier sessions, in one request
MAX_PASSAGES = 2048
MAX_NAMED_BYTES = 262_144  # of all the named prefixes, which every phone is sent
MAX_NOTICE_BYTES = 32_768  # with its tools
MAX_GRAMMAR_BYTES = 32_768
MAX_REPLY_TOKENS = 8192
MAX_DRAFT_TOKENS = 64
MAX_TEMPERATURE = 10
MAX_PENALTY = 2  # for presence and frequency, either way
MAX_REPETITION_PENALTY = 100  # and one over this at least
MAX_BIAS = 100  # either way
MAX_BIASED_TOKENS = 300
BIAS_BYTES = 15  # each of those counts as this much of the prompt
MAX_CHOICES = 128  # replies to one request
MAX_STOPS = 8
MAX_STOP_CHARS = 64
MAX_NAME_CHARS = 64
MAX_CREDENTIAL_CHARS = 8192
MAX_STATION_CHARS = 100
MAX_MESSAGE_BYTES = 139_264  # before the padding that drafts may carry

TOO_OFTEN = "this phone is asking too often"  # why a phone is refused that has overdrawn its account
MESSAGES_PER_S = 250
MESSAGE_BURST = 500
MAX_STRANGERS = 2048  # connections that have not said hello
HELLO_WITHIN_S = 10.0
SLOWEST_UPLINK_BYTES_S = 250
PING_EVERY_S = 60.0  # on a link whose phone says nothing
SPARE_PINGS = 2  # unanswered, after which the phone is taken to have vanished
PRIMARY_PINGS = 10  # an answer may queue behind the longest message, on the slowest uplink
LINKS_PER_PHONE = 2  # on one server; a third closes the oldest

PROMISED_WAIT_S = 2.0  # between a phone's tokens
PROMISED_RESUME_S = 5.0  # from a fault to a session's next token, after which a change of primary is over
LONGEST_ROUND_TRIP_S = 0.45  # between servers; beyond it a failover may take over 5 s
SEAT_KEPT_S = 10.0  # for a silent phone, counted while a primary serves
ALIVE_EVERY_S = 3.0  # a phone with a session sends something at least this often
STATUS_EVERY_S = 1.0  # a server sends something on every link about this often
