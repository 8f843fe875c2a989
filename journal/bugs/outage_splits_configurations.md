# An outage during their delivery separates two configurations

**Found by:** independent test of fleet control

**How it shows:** While a truck is offline, the operator protects its group's clips, and then makes them expendable for the fleet.
The truck returns, and loses its coverage after the fleet's configuration has arrived. It tries that one with the group's old one,
and deletes an unsaved clip. A TLS record must end between the two, or within the first 4 KiB of the second.

**Cause:** `RemoteControl::update_documents()` takes the confirmation of its subscription, and an empty assembler, for the end of the
documents. A server sends those that replace a group's configuration after that confirmation, and marks no end of a batch.

**Test:** tests/test_interrupted_configuration_delivery.py.

**Fix:** The last part of a configuration has `has_successor` if another follows in the same write. The agent stores them only together, and
asks for all again on its next connection. Sending the group first only moves the gap.

**Cost:** One tagged field, and an interrupted delivery starts again from its first configuration. Released agents ignore the field.
