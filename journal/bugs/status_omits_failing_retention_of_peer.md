# `haul status` omitted a peer's failing retention

See [`haul status` hid a failing retention](status_hides_failing_retention.md).
