add_layer(DEPENDS haul_transport_tls)
