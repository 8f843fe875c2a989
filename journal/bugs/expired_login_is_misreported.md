# The console misreports an expired login

**Found by** an independent test of the console in Chromium.

**How it showed.** It said that it was not running, called a clip damaged, and downloaded the login page.

**Cause.** `fetch` followed the proxy's redirect.

**Fix.** It follows none, and asks for a new login.

**Test.** `test_expired_login_is_named_and_downloads_nothing`.
