# XHTML without a `Content-Type` deleted its page

**Found** by a model testing input, as a lead.

**Cause.** Its XML declaration made it `text/xml`, another document.

**Fix.** Sniffed XML whose document type or root element is `html` is XHTML.

**Test.** `TestXHTMLWithoutContentTypeIsSniffed`.

**Cost.** None.
