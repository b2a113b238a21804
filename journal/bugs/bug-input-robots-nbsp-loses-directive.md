# A robots directive beside a no-break space was lost

**Found** by a model that tested the fixes of crawl input: `noindex,&nbsp;nofollow` gave no `nofollow`. No release had this.

**Cause.** The new parser split words with `\s`, which knows only ASCII.

**Fix.** Unicode spaces are collapsed first.

**Test.** `TestNofollowDirectives`.

**Cost.** None measured.
