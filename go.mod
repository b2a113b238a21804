module github.com/cutwater/cutwater

go 1.26.0
