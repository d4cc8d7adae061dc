# Signing out of the page while offline left the SQL visible

A review of the coordinator's page found it: when the coordinator was unreachable, "Sign out" left every listed query on the screen.

The button only removed the token, and relied on the next request's 401 to hide the content. Even then the SQL stayed in the document.
The button now shows the sign-in form at once, and every sign-out removes the query list and the details from the document. It has no
cost.

Test: `WebPageTest.signingOutWhileOfflineRemovesAllSql`.
