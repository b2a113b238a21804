# `top --domain` and `export --domain` selected the whole domain of a host

**Symptom.** `export --domain blog.example.com` exited with 0, and had the pages of every host of `example.com`. So did `top urls`, `watch` and `inlinks --source-domain`. Only `block` and `revert` rejected a host.

**Cause.** Each handler passed its parameter through `GetDomain`, as the queries `domain` and `referrers` do. Those name the domain in their response, and a filter does not.

**Fix.** All filters use `getDomainFilter`, which rejects a host that is not its own registrable domain, and names that domain.

**Test.** `TestDomainFilterRejectsHostAndNamesItsDomain`.
