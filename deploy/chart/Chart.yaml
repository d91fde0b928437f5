apiVersion: v2
name: tallyhall
description: Usage limits in which every charge counts exactly once
version: 0.6.0
appVersion: 0.6.0
