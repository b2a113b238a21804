// Package schema defines how the link index is stored: its tables, the encodings of their keys and
// values, and the registration of its observer. Other packages build and parse rows only through it.
package schema
