"""Crawl the hosts of the given URLs into Cutwater.

    scrapy runspider site_spider.py -a url_file=urls.txt
"""

from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import scrapy
from cutwater_pipeline import CutwaterPipeline, ExactURLFingerprinter, FetchedPage, has_empty_url_component
from scrapy.http import HtmlResponse, Response
from scrapy.linkextractors import LinkExtractor


class SiteSpider(scrapy.Spider):
    name = "site"
    custom_settings = {
        "ITEM_PIPELINES": {CutwaterPipeline: 900},
        "REQUEST_FINGERPRINTER_CLASS": ExactURLFingerprinter,
        # Redirects and 404s are page changes, so they must reach parse.
        "HTTPERROR_ALLOW_ALL": True,
        "REDIRECT_ENABLED": False,
        "METAREFRESH_ENABLED": False,
        "ROBOTSTXT_OBEY": True,
        "COOKIES_ENABLED": False,
        "REMOTE_CONTROL_ENABLED": False,
        "TELNETCONSOLE_ENABLED": False,
        "LOG_LEVEL": "INFO",
    }

    def __init__(self, url_file: str, **arguments: Any) -> None:
        super().__init__(**arguments)
        self.start_urls = Path(url_file).read_text().split()
        self.hosts = {urlsplit(url).netloc for url in self.start_urls}
        self.link_extractor = LinkExtractor()

    async def start(self) -> AsyncIterator[scrapy.Request]:
        # Unlike the default, these requests pass the duplicate filter, so a page is fetched once.
        for url in self.start_urls:
            request = scrapy.Request(url)
            # Request removes an empty '?' component, so the pipeline cannot reject url.
            if has_empty_url_component(url) and not has_empty_url_component(request.url):
                self.logger.warning("Cannot fetch %s: Scrapy requests %s instead", url, request.url)
                self.crawler.stats.inc_value("cutwater/rejected")
            yield request

    def parse(self, response: Response) -> Iterator[FetchedPage | scrapy.Request]:
        yield FetchedPage.from_response(response)
        for url in self.list_targets(response):
            if urlsplit(url).netloc in self.hosts:
                yield scrapy.Request(url)

    def list_targets(self, response: Response) -> list[str]:
        if response.status // 100 == 3 and (location := response.headers.get("Location")):
            return [response.urljoin(location.decode("latin-1"))]
        if response.status // 100 == 2 and isinstance(response, HtmlResponse):
            return [link.url for link in self.link_extractor.extract_links(response)]
        return []
