// There is no Go here. This file keeps ./... out of node_modules, where some packages have Go sources.
module github.com/ledgerlock/ledgerlock/clients/typescript

go 1.26.0
