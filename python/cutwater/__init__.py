"""Client of Cutwater's HTTP API. cutwater.types has the types of the results."""

from cutwater.client import Client
from cutwater.ingest import RejectedRecordsError
from cutwater.transport import CutwaterError

__all__ = ["Client", "CutwaterError", "RejectedRecordsError"]
