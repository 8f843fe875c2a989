# The console

The first page must show the trucks that need attention, out of 12,000, within 1 s. That needs every truck's report, which the
API returns in pages by name, each merged from all servers.

| Option | Why not |
|---|---|
| The browser fetches every page and sorts | About 10 MB per load and refresh, and ten times that at 120,000 trucks. Not built |
| Servers sort | The latest report of a truck is known only after the merge, so each click would read the whole fleet. Not built |
| **The console process keeps a table**, read every 10 s while a page polls | Chosen. A sort takes 8 ms, and 30 ms with 120,000 trucks, for which the process needs 200 MB |

A page of a running console then loads in 0.10 to 0.18 s on an idle machine. Opened at the instant of the start, it showed
all trucks only after 0.9 to 1.4 s with three servers, and 1.2 to 1.7 s with 40. The guess was the servers' merge; in fact the
server used 0.19 s of CPU time and the console's JSON parsing 0.9 s. The console now takes the cursor from the end of a page and
parses five pages at once. Alternating on a busy machine, 15 starts each: 0.60 to 2.01 s (median 0.89) before, 0.34 to 0.90 s
(median 0.44) after. With 120,000 trucks, 8.6 to 13.8 s became 1.8 to 2.0 s, at different loads.

## Access

- The token is in the path. A cookie would go to every other port of the host, and `<video>` and download links cannot send a
  header.
- The process forwards six named operations, so a leaked URL cannot remove a file or configure a truck.
- Names reach the page only as text nodes, and the content security policy makes any assignment of markup throw. A truck's
  file is always an attachment, so an uploaded `.html` cannot run with the token.

## Behind a login proxy

The proxy authenticates itself with the token that the path already had, so the browser never learns it and every proxy can send it. A second secret in a header, or a client
certificate, would add a mechanism and protect nothing more. `Host` is then the proxy's, and the check against DNS rebinding is dropped, since such a page lacks the token.
The check of `Origin` stays, because the proxy adds the token to any request with its cookie.

The server logs the user beside the certificate and grants nothing for it, so any client may send that header. A repeated header is refused: a proxy that appends to the
browser's own would otherwise let a user choose the name.

A browser gives a page no reason for a failed download. The page therefore reads the first byte before it starts one, which costs one more line in `access.log`. A failure
later in the file still shows only in the browser's list.

## Left

- "Dropped" stays on a truck for as long as its agent's state does, since the report has a count and no time.
- Saved files are in the order of names, because the index has no order by time.
