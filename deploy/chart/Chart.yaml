apiVersion: v2
name: tallyhall
description: Usage limits in which every charge counts exactly once
version: 0.8.0
appVersion: 0.8.0
