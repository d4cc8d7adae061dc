# A duplicate id displaced a worker that was cut off from another

I found this while reading the users of `WorkerSession.isResponsive`. A coordinator refused a second worker with the same id only if the first
was responsive, which a worker with a broken link to another one is not. Its queries were then dropped for the duplicate. The check now asks
whether the coordinator itself has lost the worker. `MembershipTest` shows it; I did not reproduce it with processes.
