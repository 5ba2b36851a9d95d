# The push services' documented limits

**Problem.** A comparison of the notifier with Apple's and Google's documentation, against local mocks, showed six differences.
Nothing has run against the real services, so each choice rests on their text.

| Difference | Rejected | Chosen |
|---|---|---|
| 35 blobs caused 33 FCM messages with a collapse key. FCM delivers 20 of those, and then one every 3 minutes. | FCM's rate in the scheduler: an active chat would wait up to 3 minutes per wake-up, which is the symptom itself. | No collapse key. FCM then stores up to 100 messages for a device that is off, and beyond that discards them and tells the app, which syncs. |
| 10 blobs caused 10 posts for a token that APNs had rejected. | Treating it as final: the wrong environment gives the same answer. Pausing after every 4xx: one 403 of a proxy would cost an hour, like bug 17.1. | The pause of a gone endpoint, for the errors that concern the token only. It still counts as `failed`, and is logged. |
| APNs asks for 15 minutes before a push that got a 5xx is repeated. It was repeated after 10 s. | Blocking the endpoint for that time: one error would delay all later messages. | Only the retry waits, and a new request replaces it. |
| After `ExpiredProviderToken`, the same token was sent four more times. | A new token at once: APNs refuses more than one in 20 minutes. | A new one if the last is 20 minutes old, and otherwise a wait. |
| FCM's quota is per project, and all pushes that met it returned exactly 60 s later. | Pausing the service for a minute: refused requests do not count against the quota, so that would only waste up to a minute of it. | Up to 50% of jitter on each requested delay. |
| `Retry-After` as a date was ignored, and the log lacked a Web Push service's reason. | Logging the body, which may quote the endpoint. | Both forms; the fields `reason` and `errno`. |
