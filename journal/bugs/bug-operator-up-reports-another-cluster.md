# Two local clusters on the same ports both report that they serve

**Who found it:** a model testing the operator's tools, and a CI run that failed on a port collision.

**How it showed:** two `up` commands that started together with one base port both printed a manifest with the same endpoint. Eight clusters of the Python checks, started together, all got port 25500.

**Cause:** `up` checked that its ports were free, released them, and took any gateway that then answered for its own. The Python checks searched from a fixed port and reserved nothing, and the Prometheus test closed an ephemeral port and used it later.

**Fix:** the launcher locks each of its ports until it stops, with an abstract Unix socket named after the port. The Python checks and the Prometheus test reserve their ports as `FindFreeBasePort` does.

The UDP reservation of `FindFreeBasePort` could not be the lock: a test holds it while it runs `up` as a child, and other programs use UDP port 7400. A lock file would be shared by network namespaces that do not share ports.

**Tests:** `TestStartFailsIfAStartingClusterHasAPort`, and `test/clients/test_local_cluster.py`.

**Cost:** one socket for each port.
