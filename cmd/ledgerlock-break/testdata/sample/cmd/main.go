package main

import "sample"

func main() { print(sample.Greeting()) }
