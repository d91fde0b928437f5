# Envoy in front of your application, charging each request. Edit the addresses, the token, the
# workspace and the way that users sign in.
static_resources:
  listeners:
    - address: { socket_address: { address: 0.0.0.0, port_value: 8080 } }
      filter_chains:
        - filters:
            - name: envoy.filters.network.http_connection_manager
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
                stat_prefix: application
                # Run `tallyhall bill-log` on this file.
                access_log:
                  # It refunds each request that was charged and never reached the application.
                  - name: envoy.access_loggers.file
                    filter: { response_flag_filter: { flags: [UF, UH, UO] } }
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.access_loggers.file.v3.FileAccessLog
                      path: /var/log/envoy/tallyhall.log
                      log_format:
                        json_format:
                          time: "%EMIT_TIME%"
                          workspace: acme
                          refund: "%REQ(tallyhall-key)%"
                  # It withdraws the charge of each request that got no answer from a node.
                  - name: envoy.access_loggers.file
                    filter:
                      and_filter:
                        filters:
                          - response_flag_filter: { flags: [RLSE, DC, SI, DPE, DT] }
                          - header_filter:
                              header: { name: tallyhall-key, present_match: false }
                          # Only a signed-in request has had its user's own id overwritten.
                          - metadata_filter:
                              match_if_key_not_found: false
                              matcher:
                                filter: envoy.filters.http.jwt_authn
                                path: [{ key: user }, { key: sub }]
                                value: { present_match: true }
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.access_loggers.file.v3.FileAccessLog
                      path: /var/log/envoy/tallyhall.log
                      log_format:
                        json_format:
                          time: "%EMIT_TIME%"
                          workspace: acme
                          subject: "%DYNAMIC_METADATA(envoy.filters.http.jwt_authn:user:sub)%"
                          withdraw: "%REQ(gate-attempt)%"
                  # It bills the amount that your application gives in the header Tallyhall-Tokens.
                  - name: envoy.access_loggers.file
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.access_loggers.file.v3.FileAccessLog
                      path: /var/log/envoy/tallyhall.log
                      log_format:
                        json_format:
                          # Not x-request-id or STREAM_ID, which a user may choose.
                          id: "%UNIQUE_ID%"
                          time: "%EMIT_TIME%"
                          workspace: acme
                          subject: "%DYNAMIC_METADATA(envoy.filters.http.jwt_authn:user:sub)%"
                          amounts: { tokens: "%RESP(tallyhall-tokens)%" }
                route_config:
                  virtual_hosts:
                    - name: application
                      domains: ["*"]
                      routes:
                        - match: { prefix: / }
                          route: { cluster: application }
                      # Envoy drops a descriptor that lacks a value, and with none left it lets the
                      # request pass unasked. So keep the meter by itself, and the workspace with the user.
                      rate_limits:
                        - actions:
                            - generic_key: { descriptor_key: meter, descriptor_value: requests }
                        - actions:
                            - generic_key: { descriptor_key: workspace, descriptor_value: acme }
                            - request_headers: { descriptor_key: attempt, header_name: gate-attempt }
                            - metadata:
                                descriptor_key: subject
                                metadata_key:
                                  key: envoy.filters.http.jwt_authn
                                  path: [{ key: user }, { key: sub }]
                http_filters:
                  - name: envoy.filters.http.header_mutation
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.header_mutation.v3.HeaderMutation
                      mutations:
                        request_mutations:
                          - remove: tallyhall-key
                          - append:
                              header: { key: gate-attempt, value: "%UNIQUE_ID%" }
                              append_action: OVERWRITE_IF_EXISTS_OR_ADD
                  - name: envoy.filters.http.jwt_authn
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.jwt_authn.v3.JwtAuthentication
                      providers:
                        users:
                          local_jwks: { filename: /etc/tallyhall/users.jwks }
                          payload_in_metadata: user
                      rules:
                        - match: { prefix: / }
                          requires: { provider_name: users }
                  - name: envoy.filters.http.ratelimit
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.ratelimit.v3.RateLimit
                      domain: tallyhall
                      # By default Envoy waits 20 ms, and then lets the request pass.
                      timeout: 3s
                      failure_mode_deny: true
                      status_on_error: { code: ServiceUnavailable }
                      rate_limit_service:
                        transport_api_version: V3
                        grpc_service:
                          envoy_grpc: { cluster_name: tallyhall }
                          initial_metadata:
                            - { key: authorization, value: Bearer YOUR_DECIDE_TOKEN }
                  - name: envoy.filters.http.router
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router

  clusters:
    - name: application
      load_assignment:
        cluster_name: application
        endpoints:
          - lb_endpoints:
              - endpoint:
                  address: { socket_address: { address: 10.0.1.1, port_value: 8000 } }

    - name: tallyhall
      connect_timeout: 1s
      # Each request makes one call, which ends within the timeout above. The default of 1,024 calls
      # for all workspaces together would let one that stalls shut the others out.
      circuit_breakers:
        thresholds:
          - max_requests: 1000000000
            max_pending_requests: 1000000000
            max_connections: 1000000000
      load_assignment:
        cluster_name: tallyhall
        endpoints:
          - lb_endpoints:
              - endpoint:
                  address: { socket_address: { address: 10.0.0.1, port_value: 7403 } }
                  health_check_config: { port_value: 7400 }
              - endpoint:
                  address: { socket_address: { address: 10.0.0.2, port_value: 7403 } }
                  health_check_config: { port_value: 7400 }
              - endpoint:
                  address: { socket_address: { address: 10.0.0.3, port_value: 7403 } }
                  health_check_config: { port_value: 7400 }
      health_checks:
        - http_health_check: { path: /health/serving }
          # A stopping node serves for 3 s more, so keep both of these shorter than that.
          interval: 1s
          no_traffic_interval: 1s
          timeout: 2s
          unhealthy_threshold: 1
          healthy_threshold: 1
      typed_extension_protocol_options:
        envoy.extensions.upstreams.http.v3.HttpProtocolOptions:
          "@type": type.googleapis.com/envoy.extensions.upstreams.http.v3.HttpProtocolOptions
          explicit_http_config: { http2_protocol_options: { max_concurrent_streams: 1024 } }
      transport_socket:
        name: envoy.transport_sockets.tls
        typed_config:
          "@type": type.googleapis.com/envoy.extensions.transport_sockets.tls.v3.UpstreamTlsContext
          # The authority signs only this cluster's nodes.
          common_tls_context:
            validation_context: { trusted_ca: { filename: /etc/tallyhall/ca.pem } }
