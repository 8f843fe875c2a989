# The agent crashed when a log ended while a copy of another was inspected

**Found by** a sweep of new seeds, `haul stress cluster --seed 140002979`.

**How it showed.** A segmentation fault in the agent. No release has it.

**Cause.** `Dispatcher::update_transfers` updated the followed logs in the predicate of `std::erase_if`, which leaves null pointers in the vector until it
returns. Since 73e85057, the update of a possible copy searches that vector for its source.

**Fix.** Each ended transfer is erased before the next one is updated.

**Cost.** None.

**Test.** None since the seed [draws another run](../simulation-seeds.md). The transfers are now in a `std::list`, where `std::erase_if` moves no element.
