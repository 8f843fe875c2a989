"""L1, U5: `send first ++` exits 0 without saving the file `++`.

Steps: send the files `first` and `++` (control: `+++`).
Expected: both are saved, or the exit code is not 0. Actual: exit code 0, and `++` is not saved.
"""
from harness import (IS_CONTROL, SEND, exit_with_result, get_content, run_shell, start_emulator,
                     start_server, write_file)

start_emulator()
start_server()
name = "+++" if IS_CONTROL else "++"
write_file("first", 100)
expected = write_file(name, 100)
exit_code = run_shell(f"{SEND} first {name}", "truck", check=False).returncode
is_saved = get_content(name) == expected
exit_with_result(is_saved or exit_code != 0, f"exit_code={exit_code}, {name} is saved: {is_saved}")
