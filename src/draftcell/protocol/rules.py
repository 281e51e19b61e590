"""The codes with which a cell refuses a request under the operator's rules."""

# These are codes of `Error`, since the same request would be refused again.
SYSTEM_PROMPT_REQUIRED = "system_prompt_required"
SYSTEM_TURN_FORBIDDEN = "system_turn_forbidden"
PROMPT_OVER_LIMIT = "prompt_over_limit"
REPLY_OVER_LIMIT = "reply_over_limit"
CONTENT_FLAGGED = "content_flagged"
FINAL_CODES = SYSTEM_PROMPT_REQUIRED, SYSTEM_TURN_FORBIDDEN, PROMPT_OVER_LIMIT, REPLY_OVER_LIMIT, CONTENT_FLAGGED

# These pass with time. `Refuse` has no field for a code, so its reason begins with one.
HOURLY_REQUESTS = "hourly_requests"
HOURLY_TOKENS = "hourly_tokens"
MODERATION_UNAVAILABLE = "moderation_unavailable"
SYSTEM_PROMPT_UNCHECKED = "system_prompt_unchecked"
CANNOT_CHECK = MODERATION_UNAVAILABLE, SYSTEM_PROMPT_UNCHECKED  # the fault is not the rider's
PASSING_CODES = HOURLY_REQUESTS, HOURLY_TOKENS, *CANNOT_CHECK


def reason_with(code: str, message: str) -> str:
    return f"{code}: {message}"


def code_in(reason: str) -> str | None:
    """The code of the rule that gave a refusal, or None if no rule did."""
    code = reason.partition(":")[0]
    return code if code in PASSING_CODES else None
