# URL keys depended on the Unicode tables of the Go release

**Found** by a model reading the code. A build with the tables that `x/net` and `x/text` select for Go 1.27 gave keys to hosts with about 10,500 characters that Go 1.26 refuses. No key changed into another.

**Cause.** Only changed mappings were pinned, not new characters.

**Fix.** A host with a character that is newer than Unicode 15.0, or with U+1806, has no key. Every character of planes 0 to 3 and 14 that is assigned, tried in five contexts, gives the same keys as before under Go 1.26. Under the newer tables they differ only for U+1171E, an Ahom sign, inside a right-to-left label, which those refuse.

**Test.** `TestHostOfEveryCharacterIsPinned`, which failed without the fix under the newer tables.

**Cost.** Hosts in scripts newer than Unicode 15.0 stay invalid.
