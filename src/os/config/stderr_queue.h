// Writes to stderr on a thread of its own, so that a blocked or failing reader stops nothing.
#pragma once

#include <string>

namespace haul::config {

// Never blocks. Returns false, and discards `text`, while 1 MiB is queued. Text that cannot be
// written is discarded too. Thread-safe.
bool write_stderr(std::string text);

// Waits until the queue is empty, but at most for 2 s. Also runs at the exit of the process.
void flush_stderr();

}  // namespace haul::config
