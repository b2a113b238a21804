"""The JSON objects of the API. They may have further fields, which /openapi.yaml lists."""

from typing import Any, Literal, NotRequired, TypedDict


class ReadOptions(TypedDict, total=False):
    """The parameters that select the snapshot of a query. The strings are tokens."""

    fresh: bool
    snapshot: str
    min_snapshot: str
    indexed_through: str


class FeedOptions(TypedDict, total=False):
    domain: str
    url_prefix: str
    partition: str
    totals: bool
    interval: str


class Snapshot(TypedDict):
    snapshot: str
    index_id: str


class Rejection(TypedDict):
    line: int
    reason: str
    cause: str


class IngestResult(TypedDict):
    commit_timestamp: str
    committed: int
    unchanged: int
    rejected: int
    rejections: list[Rejection]


class Inlink(TypedDict):
    source: str
    anchor: str
    rel: list[str]


class Anchor(TypedDict):
    text: str
    links: int


class LinkFeatures(TypedDict):
    target: str
    external_inlinks: int
    followed_external_inlinks: int
    referring_domains: int
    anchors: list[Anchor]


class Features(LinkFeatures, Snapshot):
    inlinks: int


class Domain(TypedDict):
    domain: str
    pages: int
    outlinks: int
    inlinks: int
    external_inlinks: int
    referring_domains: NotRequired[int]


class DomainLink(TypedDict):
    source_domain: str
    target_domain: str
    links: int
    followed_links: int


class Cluster(TypedDict):
    content_hash: str
    size: int
    canonical_url: str


class LookupResult(TypedDict, total=False):
    """The requested views of url, or the error of an invalid one."""

    url: str
    error: str
    count: int
    features: Features
    domain: Domain
    duplicates: Cluster
    inlinks: dict[str, Any]
    page: dict[str, Any]


class Feed(TypedDict):
    name: str
    checkpoint: str
    lag_ms: int
    max_lag_ms: int


class BeginEvent(TypedDict):
    type: Literal["begin"]
    since: str
    until: str


class CheckpointEvent(TypedDict):
    type: Literal["checkpoint"]
    checkpoint: str


class FeaturesEvent(LinkFeatures):
    type: Literal["features"]


class DomainLinkEvent(DomainLink):
    type: Literal["domain_link"]


class CountEvent(TypedDict):
    type: Literal["count"]
    target: str
    delta: int
    count: NotRequired[int]


class LinkEvent(TypedDict):
    type: Literal["link_added", "link_changed", "link_removed"]
    target: str
    source: str
    anchor: NotRequired[str]
    rel: NotRequired[list[str]]
    old_anchor: NotRequired[str]
    old_rel: NotRequired[list[str]]


class ClusterEvent(Cluster):
    type: Literal["cluster"]


class DomainEvent(TypedDict):
    type: Literal["domain"]
    domain: str
    delta: dict[str, int]


class ReferringDomainsEvent(TypedDict):
    type: Literal["referring_domains"]
    domain: str
    referring_domains: int


class PageEvent(TypedDict):
    type: Literal["page"]
    url: str
    fetched_at: str


Event = BeginEvent | CheckpointEvent | FeaturesEvent | DomainLinkEvent | CountEvent | LinkEvent | ClusterEvent | DomainEvent | ReferringDomainsEvent | PageEvent
