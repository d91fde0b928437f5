apiVersion: v2
name: tallyhall
description: Usage limits in which every charge counts exactly once
version: 0.9.0
appVersion: 0.9.0
