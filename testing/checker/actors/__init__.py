"""Those who talk to a running network. All but the customers are processes of their own."""
