add_layer(tls DEPENDS haul_base OpenSSL::SSL)
