# An administrator's cancellation was reported as the client's

A review of the coordinator's page found it: after an administrator cancelled a user's query, the user read "The query was cancelled
by its client", which points to a fault in their own program.

`QueryRegistry` had one message for every deletion. It now records who deleted a query, and the status, open streams and later fetches
name an administrator who is not the owner. The error code is still `CANCELLED`. It costs one reference for each remembered query.

Test: `WebPageTest.aCancellationByAnAdministratorNamesTheAdministrator`.
