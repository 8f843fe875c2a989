# Ten faults of the console

**Found by:** independent test of the console, in a browser against three servers and real agents. There are no scripts.

| | How it showed | Cause | Fix | Test in tests/test_console.py |
|---|---|---|---|---|
| W1 | Request on `clip.mp4` also uploaded `cam/clip.mp4` | A pattern without a slash matches in every directory | The first byte becomes `[\c/]`, which has one | `test_request_selects_only_its_own_file` |
| W2 | A double click requested two files | The new request moved the table | Actions ignore a second click | `test_double_click_requests_one_file_and_a_search_counts_its_matches` |
| W3 | Saved files never changed, and kept an old error | No polling | Polled every 5 s; content below an error is marked | `test_saved_files_follow_the_server_and_a_double_click_turns_two_pages` |
| W4 | "No truck has reported yet" at an empty server without peers | [Silent servers were ignored](truck_list_omits_silent_servers.md) | "Unavailable" | `test_empty_server_without_its_peers_does_not_call_the_fleet_empty` |
| W5 | Matches after the 50th were dropped silently | Only the total of files was shown | A notice counts the matches | As W2 |
| W6 | A partial download had the full name | | It ends in `.partial` | `test_downloads_name_a_partial_file_and_one_that_is_not_utf8` |
| W7 | A paused console looked live | `fetch` had no timeout | 5 s for the fleet, otherwise 30 s | `test_ages_ignore_the_browsers_clock_and_a_paused_console_is_reported` |
| W8 | "requested" outlived a cancellation, and marked two names | Badges were kept by the name's text | By its bytes and the request's id | `test_badge_marks_one_file_until_its_request_is_cancelled` |
| W9 | A path over 1,024 bytes could not be requested | The limit of a pattern | Its first 200 bytes, `*`, and its last 300 | As W1 |
| W10 | Ages by the browser's clock; `content.mp4` for a name that is not UTF-8; a double click on Next returned to page 1 | `Date.now()`; browsers ignore such a name; Previous appeared under the pointer | The server's time; U+FFFD; both buttons keep their position | As W7, W6 and W3 |

**Rejected and remaining:** A leading `/` as an anchor, or a longer pattern, would make a 0.2.0 truck refuse its whole list of
requests. If two long paths share those 500 bytes, the console refuses and asks for a pattern.

**Cost:** An open truck page lists its saved files every 5 s.

The badge of a silent truck and the download of an evicted file were correct, and now have tests.
