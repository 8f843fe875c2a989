# The library aborted at the descriptor limit

**Found by.** Independent test of the clients (`clients/library_aborts_at_descriptor_limit.py`).

**How it showed.** With one free descriptor, `Stream::connect()` killed the application with SIGABRT.

**Cause.** `EventLoop` asserted that its system calls succeed.

**Fix.** Its constructor throws `std::system_error`, as that of a thread does. The library's constructors convert that to a
temporary `haul::Exception`.

**Cost.** None.

**Test.** `test_library.py::test_library_throws_at_each_descriptor_limit`. It began as a unit test that tried 17 limits and aborted without
the fix, but UndefinedBehaviorSanitizer needs a pipe to check a type, and reported a false error.
