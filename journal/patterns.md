# One pattern syntax

## Problem

Rules and requests called `fnmatch` directly, while `spool.ignore` had a parser of its own. So `./video/*`, `**/video/*` and `*.{mp4,mkv}` passed
`config check` as rules and matched nothing, and Wi-Fi-only video used cellular data. `PathPattern` now parses and matches all of them.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Braces | Expanded, to at most 64 globs. The unexpanded text matches too, as it did | Refusing them would stop the agent of every truck with such a rule at its upgrade |
| `cam*` and the directory `camera/` | A rule tests base names only, as documented; the scanner applies `spool.ignore` to directories too | Full `.gitignore` semantics would change working rules, expendable ones included |
| `video` and the directory `video/` | A pattern without a wildcard also names a directory | Matching only a file of that name repeats the bug |
| `!x`, `@(a\|b)`, `{1..4}`, `.*\.mp4`, `*.a,*.b` | Refused by name | They would match only names that nobody has |
| `a/*, b/*`, `*.(a\|b)`, `*.{a}`, `\.a$` | Refused by name | Splitting a list could widen a working `expendable` rule |
| `keep\*`, `^keep/` | Also read as `keep/*` and `/keep/` | Refusing them would break the escaped names that the console requests |
| A request with an initial slash | Refused | Only the truck knows `spool_dir`, so an absolute path would silently match nothing |

An agent of 0.2 closes its connection on a request with `./`, and expands nothing. It gets one glob that covers the pattern, such as
`*.m[pk][4v]`. Replacing each brace group by `*` is simpler, but fetches most of a spool over a modem. The glob keeps the common end too: without it, `{front,rear-left}/1403.mp4` became `*`.
Alternatives that share neither end, such as `{*.mp4,front*}`, are refused in a request. A bare directory name matches nothing there, as before.

## A mistake

A name without a wildcard at first named a directory in every rule. An independent test showed that the working rule `pattern = "core"`,
`expendable = true` then deleted the unsaved `logs/core/incident.bag` after the upgrade. A rule that deletes now takes a directory only with a
final slash. Dropping the directory meaning altogether would have let `pattern = "video"` match nothing again.

## Rules across releases

Two upgrades gave wrong results. An agent of 0.2.1 reported a rule with braces as applied, and ignored it. A new agent suspended a stored configuration with a refused
pattern, and uploaded nothing.

- The servers now send such an old agent a translation, in which each rule is repeated for every plain glob of its pattern. Its version is one higher, so it also reaches a truck
  that holds the original, and reports are mapped back. Only marking those trucks as `rejected` would have been less code, but leaves Wi-Fi-only video on the modem for the weeks of an upgrade.
- One form has no exact translation, an unanchored directory with an inner `*` such as `a*b/`. It matches slightly more, and an expendable rule omits it.
- A refused pattern in a configuration from the servers keeps its old meaning, one plain glob, and `fleet status` shows the refusal beside `applied`. Rejecting the document would drop
  its other rules, and upload the files that they keep on request. `fleet configure` and the truck's own file still refuse it.
