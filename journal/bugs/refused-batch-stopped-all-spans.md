# One batch that a collector refused stopped all later spans

State: fixed

Found by: a tester of outside services

A collector that answered 400 to one batch, as some do for old spans, was sent that batch for ever, and nothing after it. By reading, a redirect and a partial success counted as sent. OpenTelemetry's exporter says only whether a call failed, and takes any status under 400 for a success.

`cli/collector.py` reads the answer itself. After a rejection it sends an empty batch. If that is rejected too, the collector is at fault, and the spans are kept. If not, it tries halves, and drops and reports only the spans that are rejected alone. Dropping the whole batch, as OTLP suggests, would lose up to 999 good spans for one.

`tests/ops/test_collector.py` shows each case. A batch in which every span is bad costs four calls a span, once.
