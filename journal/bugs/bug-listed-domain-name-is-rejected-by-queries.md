# Queries rejected domain names that the views list

**Found by** a model testing the clients.

**Symptom.** `top/domains` listed `www.example,org`, and `/v1/domain`, `/v1/referrers` and the filter `domain` answered that name with 400.

**Cause.** The check against quoted names and lists applied to every bare name, but such punctuation is valid in a host.

**Fix.** Queries, exports and feeds of the HTTP API use `domain.NormalizeHost`, which accepts every host. The check stays where a person types the name or a mistake is costly: in the arguments of commands, and in `block` and `revert`. Its error now names the form `http://NAME/`, which they accept.

**Tests.** `TestHostWithPunctuationIsQueriedByNameAndBlockedByURL`, `TestDomainArgumentWithPunctuationMustBeURL`.

**Cost.** To an HTTP client, and to a command of v0.4.0 with an upgraded gateway, a quoted name or a list is an unknown domain, with zeros or no rows. A script that passes listed names to a command must use the URL form.
